//! Generates the manual's page of endpoints from the OpenAPI description.

use super::{access::needs, endpoints};
use crate::api::word;
use tidewater_golden::{markdown_table, page};

#[test]
fn golden_page_of_endpoints_is_current() {
    let (_, description) = endpoints();
    let mut rows = Vec::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let method = method.to_uppercase();
            let rights = match needs(&method.parse().unwrap(), path) {
                None => "Any token".into(),
                Some([]) => "Only the owner".into(),
                Some(rights) => {
                    let names = rights.iter().map(|right| format!("`{}`", word(right)));
                    names.collect::<Vec<_>>().join(" or ")
                }
            };
            let summary = operation["summary"].as_str().unwrap().replace('\n', " ");
            rows.push([format!("`{method} {path}`"), summary, rights]);
        }
    }
    page("endpoints", &markdown_table(["Endpoint", "What it does", "Needs"], rows));
}
