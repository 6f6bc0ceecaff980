//! Compiles the published `.proto` files, with no need for `protoc`.

use std::error::Error;
use std::path::PathBuf;

const PROTOS: &str = "../../../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTOS}");
    let mut compiler = protox::Compiler::new([PROTOS])?;
    compiler
        .include_source_info(true)
        .open_files(["gridlog/v1/namespace.proto", "gridlog/v1/streams.proto"])?;
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), compiler.encode_file_descriptor_set())?;
    Ok(tonic_prost_build::configure().compile_fds(compiler.file_descriptor_set())?)
}
