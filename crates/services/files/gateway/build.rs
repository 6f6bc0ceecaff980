//! Compiles the published `.proto` files, with no need for `protoc`.

use std::error::Error;
use std::path::PathBuf;

use heck::ToSnakeCase;

const PROTOS: &str = "../../../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTOS}");
    let mut compiler = protox::Compiler::new([PROTOS])?;
    let files = ["namespace", "streams", "calls"].map(|name| format!("gridlog/v1/{name}.proto"));
    compiler.include_source_info(true).open_files(files)?;
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), compiler.encode_file_descriptor_set())?;
    std::fs::write(out.join("dispatch.rs"), dispatch(&compiler))?;
    Ok(tonic_prost_build::configure().compile_fds(compiler.file_descriptor_set())?)
}

/// The function by which a shared stream reaches every unary method, so that none can be forgotten.
fn dispatch(compiler: &protox::Compiler) -> String {
    let mut arms = String::new();
    for service in compiler.file_descriptor_set().file.iter().flat_map(|file| &file.service) {
        let (name, field) = (service.name(), service.name().to_snake_case());
        for method in service.method.iter().filter(|it| !it.server_streaming()) {
            let (method, function) = (method.name(), method.name().to_snake_case());
            let handler = format!("pb::{field}_server::{name}::{function}(&self.{field}, it)");
            arms += &format!("{method:?} => Some(call.pass_to(|it| {handler}).await),\n");
        }
    }
    let head = "async fn dispatch(&self, call: &Call<'_>) -> Option<Result<Vec<u8>, Status>>";
    format!("impl Handlers {{ {head} {{ match &*call.message.method {{\n{arms}_ => None }} }} }}")
}
