# finish-strands-a-sidecars-clients

The fault case of this name is a test of [sidecar-key-reaches-all-data](sidecar-key-reaches-all-data.md), whose page has the cause and the fix.
It demands that the fix fails no request of a sidecar's clients during an upgrade.
