//! Names inside a string, such as a search path or what is cast to `regclass`.

/// As PostgreSQL's `SplitIdentifierString`: a name is folded unless it is quoted. Absent if this is no list of names.
pub fn split_names(list: &str, separator: char) -> Option<Vec<String>> {
    let mut names = vec![];
    let mut rest = list.trim_ascii();
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_ascii_start();
        }
        let (name, after) = leading_name(rest, separator)?;
        names.push(name);
        rest = after.trim_ascii_start();
    }
    Some(names)
}

/// The name with which a list begins, and what follows it.
fn leading_name(list: &str, separator: char) -> Option<(String, &str)> {
    if !list.starts_with('"') {
        let (name, rest) =
            list.split_at(list.find(|c: char| c == separator || c.is_ascii_whitespace()).unwrap_or(list.len()));
        return (!name.is_empty()).then(|| (name.to_ascii_lowercase(), rest));
    }
    let mut pieces = vec![];
    let mut rest = list;
    while let Some(opened) = rest.strip_prefix('"') {
        let (piece, after) = opened.split_once('"')?;
        pieces.push(piece);
        rest = after;
    }
    Some((pieces.join("\""), rest))
}
