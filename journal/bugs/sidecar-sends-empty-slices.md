# sidecar-sends-empty-slices

The fault case of this name is a test of [removed-key-stops-the-cluster](removed-key-stops-the-cluster.md), whose page has the cause and the fix.
A sidecar's batches have five million empty slices, and must take no node past its memory bound.
