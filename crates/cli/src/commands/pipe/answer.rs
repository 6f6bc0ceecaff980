//! The lines that come out.

use gridlog_metadata::api::{
    Answer, Attributes, DeadFile, DeadPage, Details, Entry, FullEntry, Op, ScanPage, StepError,
};
use gridlog_protocol::ClientId;
use serde_json::{Map, Value, json};

use crate::json;

pub fn of(answer: Answer) -> Value {
    let entry =
        |Entry { name, attributes }| join(json!({ "name": name }), of_attributes(attributes));
    let full_entry =
        |it: FullEntry| join(json!({ "name": it.name }), of_full(it.attributes, &it.details));
    let fields = match answer {
        Answer::Done => json!({}),
        // The repeat of a write that format 3 ran gets its first answer.
        Answer::Created { id } => json!({ "id": id }),
        Answer::Made { id } => json!({ "id": id, "version": id }),
        Answer::Changed { version } => json!({ "version": version }),
        Answer::Leased { token } => json!({ "token": token }),
        Answer::Stat(attributes) => of_attributes(attributes),
        Answer::Page { entries, more } => {
            json!({ "entries": entries.into_iter().map(entry).collect::<Vec<_>>(), "more": more })
        }
        Answer::FullStat(attributes, details) => of_full(attributes, &details),
        Answer::FullPage { entries, more } => {
            json!({ "entries": Vec::from_iter(entries.into_iter().map(full_entry)), "more": more })
        }
        Answer::Scanned(ScanPage { entries, next }) => {
            json!({ "entries": Vec::from_iter(entries.into_iter().map(entry)), "next": next })
        }
        Answer::FullScanned(ScanPage { entries, next }) => {
            json!({ "entries": Vec::from_iter(entries.into_iter().map(full_entry)), "next": next })
        }
        Answer::MadeAll { id, version, .. } => json!({ "id": id, "version": version }),
        Answer::Txn(Ok(steps)) => {
            json!({ "results": Vec::from_iter(steps.into_iter().map(|it| of(it.into()))) })
        }
        Answer::Trash(page) => json!(page),
        Answer::Dead(DeadPage { entries, receipt }) => json!({
            "entries": Vec::from_iter(entries.into_iter().map(of_dead_file)),
            "receipt": receipt.map(|it| it.to_string()),
        }),
        Answer::Forgotten(is_forgotten) => json!({ "forgotten": is_forgotten }),
        Answer::Quota(quota) => json!(quota),
        Answer::Imported(imported) => json!(imported),
        layout => json!(layout),
    };
    join(json!({ "ok": true }), fields)
}

pub fn refused_step(txn: Op<'_>, step: StepError) -> Value {
    join(error(step.error.into(), &txn.explain_step(step)), json!({ "index": step.index }))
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

fn of_full(attributes: Attributes, details: &Details) -> Value {
    let xattrs = json::xattrs(&details.xattrs);
    let details = match details.target(attributes.kind) {
        Some(target) => json!({ "data": "", "xattrs": xattrs, "target": target }),
        None => json!({ "data": json::bytes(&details.data), "xattrs": xattrs }),
    };
    join(of_attributes(attributes), details)
}

fn of_dead_file(DeadFile { id, size, age_ms, is_overwrite, details }: DeadFile) -> Value {
    json!({
        "id": id,
        "size": size,
        "age_ms": age_ms,
        "overwrite": is_overwrite,
        "data": json::bytes(&details.data),
        "xattrs": json::xattrs(&details.xattrs),
    })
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
