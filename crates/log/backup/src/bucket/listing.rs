//! Refuses an answer to a listing that may lack objects.
//!
//! The library ends a listing at the first page without a continuation token, and reads any XML as
//! a page. So a page that was cut off, or a proxy's page of HTML, would pass for all that there is.

use std::io;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use serde::Deserialize;

/// Wraps a connector, or the client that one has made.
#[derive(Debug)]
pub struct WholeListings<T>(pub T);

/// The variant's name is that of the root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Page {
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
}

impl<T: HttpConnector> HttpConnector for WholeListings<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(WholeListings(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for WholeListings<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|it| it.starts_with("list-type="));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        check(&body).map_err(|why| HttpError::new(HttpErrorKind::Decode, io::Error::other(why)))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn check(page: &[u8]) -> Result<(), &'static str> {
    match quick_xml::de::from_reader(page) {
        Ok(Page::ListBucketResult { is_truncated: true, next_continuation_token })
            if next_continuation_token.is_empty() =>
        {
            Err(
                "the store cut a listing short, and gave no token to go on with, so it lacks ListObjectsV2",
            )
        }
        Ok(_) => Ok(()),
        Err(_) => Err("the answer to a listing is not a list of objects"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_must_be_a_listing_that_is_whole_or_says_how_to_go_on() {
        let page = |inner: &str| {
            let root = r#"ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/""#;
            let object = "<Contents><Key>a</Key></Contents>";
            format!("<?xml version=\"1.0\"?>\n<{root}>{object}{inner}{object}</ListBucketResult>")
        };
        let (whole, cut) = ("<IsTruncated>false</IsTruncated>", "<IsTruncated>true</IsTruncated>");
        let token = |it| format!("{cut}<NextContinuationToken>{it}</NextContinuationToken>");
        for good in [page(whole), page(&token("next"))] {
            assert_eq!(check(good.as_bytes()), Ok(()), "{good}");
        }
        let (html, torn) = ("<html><body><p>Back soon</p></body></html>", &page(whole)[..120]);
        for bad in [&page(cut), &page(&token("")), html, torn, ""] {
            assert!(check(bad.as_bytes()).is_err(), "{bad}");
        }
    }
}
