# Bounding what a Parquet file claims

## Problem

The library makes room for whatever a file states, and recurses through its schema. A failed allocation and an overflowed stack both end the process,
so a token that may only file could stop its node with a few kilobytes.

## Options

| Option | Against | |
| --- | --- | --- |
| Decode in a child process with limits | The node is a library in most tests, and has no program to start. The book would cross one more pipe | Lost |
| An allocator with a budget | It can only abort, and does nothing for the stack | Lost |
| A reader of our own | Seven encodings and four compressions to keep right | Lost |
| Walk the footer and the pages' headers first | It depends on where the library allocates, so the fuzz target must run after each update | **Chosen** |

## What is bounded

| The library | So |
| --- | --- |
| Recurses through groups, and copies each column's path | Columns, nesting and names have limits |
| Reads a Thrift field by its number, whatever its type | The walk demands each field's type, or the two would see different files |
| Reserves a page's stated size | The pages' sizes count against the limit. The footer's sum, which was checked before, binds nothing |
| Unpacks gzip and LZ4 frames to their end | They are measured first |
| Builds a dictionary, or all of a page's lengths, at once | Those count against the limit, and a page may list no more lengths than its header has values |
| Copies each value that shares a prefix | Such a column is read one value at a time |
