# The Python client did not load with the lowest grpcio that it allowed

**How it showed.** An independent test of what the clients assume installed grpcio 1.86.0, and `import gridlog` raised.

**Cause.** The generated code refuses a grpcio that is older than its generator, 1.86.1.

**Fix.** The package asks for 1.86.1.

**Test.** The fault case of this name.

**Cost.** None.
