# watch-of-a-full-volume-stops-others

See [results-of-a-full-volume-stop-all](results-of-a-full-volume-stop-all.md).
