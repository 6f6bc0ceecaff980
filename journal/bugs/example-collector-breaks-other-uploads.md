# example-collector-breaks-other-uploads

**Who found it.** It was tried as a new user would.

**How it showed.** Two volumes used the example store with one folder. Beside the second one's collector, 80 to 87 of the first one's 100 writes raised `FileNotFoundError`.

**Cause.** All volumes staged their uploads in one folder, and a collector erased each that its own volume did not list.

**Fix.** Each volume stages in `uploads/VOLUME`. The blobs are still shared, so a file keeps its contents through a rename between volumes.

**Test.** The fault case of this name.

**Cost.** Whatever an older copy of the example left in `staged` must be deleted by hand.
