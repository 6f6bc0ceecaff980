# init-reuses-the-authority

## How it showed

`init --tls --output production.toml`, in the folder where `staging.toml` was made, kept the authority and
every key, and said nothing. A client of the first cluster then deleted a file in the second.

## The cause

`init` made only the certificates that were missing, and always in the folder `certs`.

## The fix

`init` refuses a folder with any file in it, before it writes the configuration or records a generation. It
overwrites nothing, since the folder may hold a live cluster's only `ca.key`. `--certs DIR` names another
folder. That may hold an authority, but no holder's key. `up` and `restore --dir` begin from an empty folder,
so they were not affected.

## The test

`init_gives_a_cluster_no_other_clusters_keys` in `crates/cli/tests/commands/up.rs`.

## The cost

An authority that is made before `init` must be named with `--certs`.
