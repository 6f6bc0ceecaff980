//! The commands, run as a person or a script would run them.

mod authorities;
mod bad_input;
mod collect;
mod export;
mod files;
mod harness;
mod hosts;
mod import;
mod import_again;
mod membership;
mod old_backups;
mod old_folders;
mod pipe;
mod ports;
mod settings;
mod shards;
mod slips;
mod splits;
mod streams;
mod typed_files;
mod up;
mod zones;
