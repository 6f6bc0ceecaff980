# failed-salvage-has-a-manifest

**Found by** an independent test of the operator's tools.

**How it showed.** A shard's only folder was from before a volume had moved to it. `backup --from-replicas` failed, and left a manifest.

**Cause.** The command called `check_volumes` after the library had written the manifest.

**Fix.** `salvage_if` runs the check before it registers the place and writes the manifest.

**Test.** The case of this name.

**Limits.** If no other replica of that shard survives, the only way on is still to give up the whole shard.
