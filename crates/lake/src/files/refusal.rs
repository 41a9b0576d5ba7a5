//! What is passed on of a store's refusal. After its code and its message, S3's repeats the node's key and token.
//!
//! It is cut before the library sees it, so that no error and no line of a log has more, whatever the request was for.

use object_store::client::{HttpRequest, HttpResponse};
use scheduler::await_store;

const TOKEN_HEADER: &str = "x-amz-security-token";

pub(super) fn token_of(request: &HttpRequest) -> Option<String> {
    Some(request.headers().get(TOKEN_HEADER)?.to_str().ok()?.to_owned()).filter(|token| !token.is_empty())
}

pub(super) async fn cut(refusal: HttpResponse, token: Option<&str>) -> HttpResponse {
    let (head, body) = refusal.into_parts();
    let body = await_store(body.bytes()).await.unwrap_or_default();
    HttpResponse::from_parts(head, told(&String::from_utf8_lossy(&body), token).into())
}

fn told(body: &str, token: Option<&str>) -> String {
    let element = |name: &str| {
        let (start, end) = (format!("<{name}>"), format!("</{name}>"));
        let (content, _) = body.split_once(&start)?.1.split_once(&end)?;
        Some(format!("{start}{content}{end}"))
    };
    let elements = String::from_iter(["Code", "Message"].into_iter().filter_map(element));
    let told = if elements.is_empty() { body.to_owned() } else { format!("<Error>{elements}</Error>") };
    token.map_or_else(|| told.clone(), |token| told.replace(token, "…"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_does_not_repeat_the_credentials() {
        for refusal in [
            "<Error><Code>ExpiredToken</Code><Message>Expired.</Message><Token-0>secret</Token-0><Key>key</Key></Error>",
            "<Error><Key>key</Key><Code>ExpiredToken</Code><Token-0>secret</Token-0></Error>",
            "<Error><Code>ExpiredToken</Code><Message>secret has expired.</Message></Error>",
            "ExpiredToken in x-amz-security-token: secret",
        ] {
            let told = told(refusal, Some("secret"));
            assert!(told.contains("ExpiredToken") && !told.contains("secret") && !told.contains("key"), "{told}");
        }
    }
}
