//! Opens an S3 bucket as the `AWS_` variables describe it, and says which of them an error is about.

mod http;
mod listing;

use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use reqwest::Url;

use self::http::Connector;
use self::listing::WholeListings;
use crate::Error;
use crate::place::failed;

/// How long a request may make no progress, unless the caller says.
pub const USUAL_STALL: Duration = Duration::from_secs(60);
/// A busy store may take this long to answer, however soon a caller gives up on a replica.
const LEAST_STALL: Duration = Duration::from_secs(30);
/// A broken request is sent again until it is this old. Its signature lasts 15 minutes.
const RETRY_AGE: Duration = Duration::from_secs(600);

/// The endpoint in force, by which a bucket is told from its copy in another store.
fn endpoint_of(builder: &AmazonS3Builder) -> String {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    keys.iter().find_map(|key| builder.get_config_value(key)).unwrap_or_default()
}

/// The store, and its endpoint, which is empty for the default one. `place` is for errors.
pub fn open(bucket: &str, place: &str, stall: Duration) -> Result<(AmazonS3, String), Error> {
    choose_cryptography();
    let variables = std::env::vars_os()
        .map(|(name, value)| (name.to_string_lossy().into(), value.to_string_lossy().into()));
    let builder =
        configure(variables).map_err(|fault| Error::BadVariable { place: place.into(), fault })?;
    if let Some(missing) = missing_credentials(&builder) {
        return Err(Error::NoCredentials { place: place.into(), missing });
    }
    let endpoint = endpoint_of(&builder);
    let builder = builder
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { retry_timeout: RETRY_AGE, ..RetryConfig::default() })
        .with_http_connector(WholeListings(Connector { stall: stall.max(LEAST_STALL) }));
    Ok((builder.build().map_err(|cause| failed(place, cause))?, endpoint))
}

/// Checks each variable that the library reads. No message shows a value, which may be a secret.
fn configure(variables: impl Iterator<Item = (String, String)>) -> Result<AmazonS3Builder, String> {
    use AmazonS3ConfigKey::{Endpoint, Region, S3Endpoint};
    let variables: Vec<_> = variables.filter(|(name, _)| name.starts_with("AWS_")).collect();
    let value_of = |name: &str| {
        let found = variables.iter().find(|(it, _)| it == name);
        found.map(|(_, value)| value.trim().to_lowercase()).unwrap_or_default()
    };
    // Objects are deleted one to a request, and some stores lack the request for several.
    let mut builder = AmazonS3Builder::new().with_disable_bulk_delete(true);
    // A bucket with Object Lock takes no upload without one.
    if value_of("AWS_REQUEST_CHECKSUM_CALCULATION") != "when_required" {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    for (name, value) in &variables {
        let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
        // A value that was read from a file often ends with a newline.
        let value = value.trim();
        match key {
            // An empty one is refused too, or a script's slip would send the backup to Amazon.
            Endpoint | S3Endpoint => check_endpoint(name, value, &value_of("AWS_ALLOW_HTTP"))?,
            _ if value.is_empty() => continue,
            Region if !value.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it)) => {
                return Err(format!("{name} is not the name of a region, such as us-east-1"));
            }
            _ if is_in_a_header(key) && !value.bytes().all(|it| (b' '..=b'~').contains(&it)) => {
                return Err(format!("{name} holds a line break or another odd character"));
            }
            _ => {}
        }
        builder = builder.with_config(key, value);
    }
    Ok(builder)
}

fn is_in_a_header(key: AmazonS3ConfigKey) -> bool {
    use AmazonS3ConfigKey::{AccessKeyId, DefaultRegion, Token};
    matches!(key, AccessKeyId | DefaultRegion | Token)
}

fn check_endpoint(name: &str, value: &str, allow_http: &str) -> Result<(), String> {
    let is_plain = value.contains("://") && value.bytes().all(|it| it.is_ascii_graphic());
    match Url::parse(value).as_ref().map(Url::scheme) {
        Ok("http") if is_plain && !is_true(allow_http) => {
            Err(format!("{name} has no TLS; use https://, or set AWS_ALLOW_HTTP=true"))
        }
        Ok("http" | "https") if is_plain => Ok(()),
        _ => Err(format!("{name} is not a URL; write it as https://HOST or https://HOST:PORT")),
    }
}

/// The words that the library takes for true.
fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase())
}

/// A missing bucket has the same status as a missing object.
pub fn is_missing_object(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. })
        && !error.to_string().contains("NoSuchBucket")
}

/// What to add to a store's error. The library gives S3's error codes only as part of its text.
pub fn remedy(error: &object_store::Error) -> String {
    let remedies: [(&[&str], &str); 11] = [
        (&["InvalidAccessKeyId", "NotSignedUp"], "check AWS_ACCESS_KEY_ID"),
        (&["SignatureDoesNotMatch"], "check AWS_SECRET_ACCESS_KEY"),
        (&["ExpiredToken", "InvalidToken"], "renew or unset AWS_SESSION_TOKEN"),
        (
            &["AuthorizationHeaderMalformed", "PermanentRedirect", "Received redirect"],
            "set AWS_REGION to the bucket's region",
        ),
        (&["NoSuchBucket"], "make the bucket, or check its name and AWS_ENDPOINT"),
        (
            &["InvalidObjectState"],
            "the backup is in an archive; have the store restore its objects first",
        ),
        (&["RequestTimeTooSkewed"], "set this machine's clock"),
        (
            &["x-amz-checksum", "NotImplemented", "Not Implemented"],
            "the store must have conditional writes, and if it has no checksums, set \
             AWS_REQUEST_CHECKSUM_CALCULATION=when_required",
        ),
        (
            &["AccessDenied", "403 Forbidden"],
            "check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and what the bucket allows them",
        ),
        (&["peer certificate"], "check AWS_ENDPOINT, or name its authority in SSL_CERT_FILE"),
        (
            &["HTTP error", "invalid list response", "404 Not Found"],
            "check the network, AWS_ENDPOINT and AWS_REGION",
        ),
    ];
    let text = error.to_string();
    let found = remedies.iter().find(|(signs, _)| signs.iter().any(|sign| text.contains(sign)));
    found.map(|(_, remedy)| format!("; {remedy}")).unwrap_or_default()
}

/// Names the variables that must still be set, unless the environment names a source of credentials.
/// With no source, the library would ask the cloud's instance-metadata address for some.
fn missing_credentials(builder: &AmazonS3Builder) -> Option<&'static str> {
    use AmazonS3ConfigKey::*;
    let has = |key| builder.get_config_value(&key).is_some_and(|value| !value.is_empty());
    let has_role = (has(WebIdentityTokenFile) && has(RoleArn))
        || has(ContainerCredentialsRelativeUri)
        || (has(ContainerCredentialsFullUri) && has(ContainerAuthorizationTokenFile))
        || has(MetadataEndpoint);
    match (has(AccessKeyId), has(SecretAccessKey)) {
        (true, true) => None,
        (true, false) => Some("AWS_SECRET_ACCESS_KEY"),
        (false, true) => Some("AWS_ACCESS_KEY_ID"),
        (false, false) => (!has_role).then_some("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"),
    }
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
fn choose_cryptography() {
    // This fails only if a provider has already been installed.
    _ = rustls::crypto::ring::default_provider().install_default();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn configured(variables: &[(&str, &str)]) -> Result<AmazonS3Builder, String> {
        configure(variables.iter().map(|&(name, value)| (name.into(), value.into())))
    }

    #[test]
    fn a_bucket_is_known_by_the_endpoint_that_overrules_the_other() {
        let general = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
        assert_eq!(endpoint_of(&general), "http://127.0.0.1:1");
        let both = general.with_config(AmazonS3ConfigKey::S3Endpoint, "http://127.0.0.1:2");
        assert_eq!(endpoint_of(&both), "http://127.0.0.1:2");
    }

    #[test]
    fn a_variable_that_cannot_work_is_named() {
        for (name, value, complaint) in [
            ("AWS_ENDPOINT", "http://127.0.0.1:1", "AWS_ALLOW_HTTP=true"),
            ("AWS_ENDPOINT", "127.0.0.1:1", "not a URL"),
            ("AWS_ENDPOINT_URL", "localhost:1", "not a URL"),
            ("AWS_ENDPOINT_URL_S3", "\"https://127.0.0.1:1\"", "not a URL"),
            ("AWS_ENDPOINT", "", "not a URL"),
            ("AWS_REGION", "US East", "not the name of a region"),
            ("AWS_ACCESS_KEY_ID", "dummy\nsecret", "line break"),
        ] {
            let fault = configured(&[(name, value)]).unwrap_err();
            assert!(fault.starts_with(name) && fault.contains(complaint), "{fault}");
        }
    }

    #[test]
    fn a_value_loses_its_line_ending_and_an_empty_one_is_unset() {
        let builder = configured(&[("AWS_ACCESS_KEY_ID", "dummy\r\n"), ("AWS_SESSION_TOKEN", "")]);
        let value = |key| builder.as_ref().unwrap().get_config_value(&key);
        assert_eq!(value(AmazonS3ConfigKey::AccessKeyId).unwrap(), "dummy");
        assert_eq!(value(AmazonS3ConfigKey::Token), None);
    }

    #[test]
    fn a_delete_does_not_use_the_request_for_several_objects() {
        let key = AmazonS3ConfigKey::DisableBulkDelete;
        assert_eq!(configured(&[]).unwrap().get_config_value(&key).unwrap(), "true");
    }

    #[test]
    fn uploads_have_checksums_unless_that_is_turned_off() {
        let checksum = |it| configured(it).unwrap().get_config_value(&AmazonS3ConfigKey::Checksum);
        assert!(checksum(&[]).is_some());
        assert!(checksum(&[("AWS_REQUEST_CHECKSUM_CALCULATION", "WHEN_REQUIRED")]).is_none());
    }

    /// No client is built, so nothing can be contacted.
    #[test]
    fn a_bucket_is_used_only_with_a_source_of_credentials_that_was_named() {
        let both = Some("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        let cases: [(&[(&str, &str)], _); 9] = [
            (&[], both),
            (&[("access_key_id", ""), ("secret_access_key", "")], both),
            (&[("role_arn", "dummy")], both),
            (&[("container_credentials_full_uri", "http://127.0.0.1:1")], both),
            (&[("access_key_id", "dummy")], Some("AWS_SECRET_ACCESS_KEY")),
            (&[("secret_access_key", "dummy")], Some("AWS_ACCESS_KEY_ID")),
            (&[("access_key_id", "dummy"), ("secret_access_key", "dummy")], None),
            (&[("role_arn", "dummy"), ("web_identity_token_file", "dummy")], None),
            (&[("metadata_endpoint", "http://127.0.0.1:1")], None),
        ];
        for (settings, missing) in cases {
            let local = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:1");
            let builder = settings.iter().fold(local, |builder, &(key, value)| {
                builder.with_config(key.parse().unwrap(), value)
            });
            assert_eq!(missing_credentials(&builder), missing, "{settings:?}");
        }
    }
}
