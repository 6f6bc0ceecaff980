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
    for name in ["Namespace", "Streams"] {
        std::fs::write(out.join(format!("{name}.rs")), entry_points(&compiler, name))?;
    }
    Ok(tonic_prost_build::configure().compile_fds(compiler.file_descriptor_set())?)
}

/// The two ways in which calls reach a service's handlers: as gRPC calls, and from a shared stream.
/// They are generated, so that no method can be forgotten.
fn entry_points(compiler: &protox::Compiler, service: &str) -> String {
    let (mut methods, mut arms) = (String::new(), String::new());
    let services = compiler.file_descriptor_set().file.into_iter().flat_map(|file| file.service);
    for method in services.filter(|it| it.name() == service).flat_map(|it| it.method) {
        let (name, handler) = (method.name(), method.name().to_snake_case());
        let [request, mut response] = [method.input_type(), method.output_type()]
            .map(|it| it.replace(".gridlog.v1.", "pb::"));
        if method.server_streaming() {
            response =
                format!("futures_util::stream::BoxStream<'static, Result<{response}, Status>>");
            methods += &format!("type {name}Stream = {response};\n");
        } else {
            arms += &format!("{name:?} => Some(pass(call, origin, |it| self.{handler}(it))),\n");
        }
        methods += &format!(
            "async fn {handler}(&self, request: tonic::Request<{request}>) -> Reply<{response}> {{
                Service::{handler}(self, request.into()).await
            }}\n"
        );
    }
    let module = service.to_snake_case();
    format!(
        "use crate::request::{{Handling, Origin, pass}};
        #[tonic::async_trait]
        impl pb::{module}_server::{service} for Service {{ {methods} }}
        impl Service {{
            pub(crate) fn dispatch<'a>(&'a self, call: &pb::Call, origin: std::sync::Arc<Origin>)
                -> Option<Result<Handling<'a>, Status>> {{
                match &*call.method {{ {arms} _ => None }}
            }}
        }}"
    )
}
