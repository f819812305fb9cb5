//! Books, catalogues and results as CSV and JSON.
