//! The lines that come out.

use gridlog_metadata::api::{Answer, Attributes, Entry};
use gridlog_protocol::ClientId;
use serde_json::{Map, Value, json};

pub fn of(answer: Answer) -> Value {
    let entry =
        |Entry { name, attributes }| join(json!({ "name": name }), of_attributes(attributes));
    let fields = match answer {
        Answer::Done => json!({}),
        Answer::Created { id } => json!({ "id": id }),
        Answer::Changed { version } => json!({ "version": version }),
        Answer::Leased { token } => json!({ "token": token }),
        Answer::Stat(attributes) => of_attributes(attributes),
        Answer::Page { entries, more } => {
            json!({ "entries": entries.into_iter().map(entry).collect::<Vec<_>>(), "more": more })
        }
        Answer::Quota(quota) => json!(quota),
        Answer::Imported(imported) => json!(imported),
    };
    join(json!({ "ok": true }), fields)
}

pub fn session(client: ClientId) -> Value {
    json!({ "ok": true, "client": client })
}

pub fn error(code: &str, message: &str) -> Value {
    json!({ "ok": false, "error": code, "message": message })
}

/// `lease` is there only while one lives.
fn of_attributes(attributes: Attributes) -> Value {
    fields(json!(attributes)).into_iter().filter(|(_, value)| !value.is_null()).collect()
}

fn join(first: Value, second: Value) -> Value {
    fields(first).into_iter().chain(fields(second)).collect()
}

fn fields(object: Value) -> Map<String, Value> {
    match object {
        Value::Object(fields) => fields,
        _ => Map::new(),
    }
}
