//! How a store's refusal is recognised, and what is passed on of it. After its code and its message, S3's repeats the node's key and token.
//!
//! It is cut before the library sees it, so that no error and no line of a log has more, whatever the request was for.

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use reqwest::StatusCode;
use scheduler::await_store;

const TOKEN_HEADER: &str = "x-amz-security-token";

/// S3 sends 200 before it begins work that takes long, and then an `<Error>` if that fails. The library reads such a body as a
/// result, whatever its root. So the root of every answer is looked at here, unless the answer is an object's own content.
#[derive(Debug)]
pub(super) struct Unmasked(pub HttpClient);

#[async_trait]
impl HttpService for Unmasked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_content = request.method().is_safe() && !is_listing(&request);
        let response = self.0.execute(request).await?;
        if is_content || !response.status().is_success() {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await?;
        head.status = status_of(&String::from_utf8_lossy(&body)).unwrap_or(head.status);
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

pub(super) fn is_listing(request: &HttpRequest) -> bool {
    request.uri().query().is_some_and(|query| query.contains("list-type="))
}

/// The status that this body would have had if it had come at once. Absent unless it is a refusal.
fn status_of(body: &str) -> Option<StatusCode> {
    root_of(body).filter(|root| root.starts_with("Error"))?;
    Some(match content_of(body, "Code") {
        Some("InternalError") => StatusCode::INTERNAL_SERVER_ERROR,
        Some("SlowDown" | "ServiceUnavailable") => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::BAD_REQUEST,
    })
}

/// The name of a document's outermost element, without its prefix.
fn root_of(mut xml: &str) -> Option<&str> {
    loop {
        xml = xml.split_once('<')?.1;
        if let Some(comment) = xml.strip_prefix("!--") {
            xml = comment.split_once("-->")?.1;
        } else if !xml.starts_with(['?', '!']) {
            return xml.split(['>', '/', ' ', '\t', '\r', '\n']).next()?.rsplit(':').next();
        }
    }
}

fn content_of<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once(&format!("</{name}>"))?.0)
}

pub(super) fn token_of(request: &HttpRequest) -> Option<String> {
    Some(request.headers().get(TOKEN_HEADER)?.to_str().ok()?.to_owned()).filter(|token| !token.is_empty())
}

pub(super) async fn cut(refusal: HttpResponse, token: Option<&str>) -> HttpResponse {
    let (head, body) = refusal.into_parts();
    let body = await_store(body.bytes()).await.unwrap_or_default();
    HttpResponse::from_parts(head, told(&String::from_utf8_lossy(&body), token).into())
}

fn told(body: &str, token: Option<&str>) -> String {
    let element = |name: &str| Some(format!("<{name}>{}</{name}>", content_of(body, name)?));
    let elements = String::from_iter(["Code", "Message"].into_iter().filter_map(element));
    let told = if elements.is_empty() { body.to_owned() } else { format!("<Error>{elements}</Error>") };
    token.map_or_else(|| told.clone(), |token| told.replace(token, "…"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_documents_root_makes_it_a_refusal() {
        for (body, status) in [
            ("<?xml version='1.0'?>\n  \n<Error><Code>InvalidPart</Code><ETag>0</ETag></Error>", Some(400)),
            ("\u{feff}<!-- <Result> --><s3:Error xmlns:s3='a'><ETag>0</ETag></s3:Error>", Some(400)),
            ("<Error><Code>SlowDown</Code></Error>", Some(503)),
            ("<ListBucketResult><Contents><Key>Error</Key></Contents></ListBucketResult>", None),
            ("<DeleteResult><Error><Code>AccessDenied</Code></Error></DeleteResult>", None),
            ("", None),
        ] {
            assert_eq!(status_of(body).map(|status| status.as_u16()), status, "{body}");
        }
    }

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
