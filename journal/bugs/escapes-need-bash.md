# escapes-need-bash

**Found by** an independent test of the commands.

**How it showed.** The manual said that `printf %b` restores an escaped name. That of dash leaves `\xHH` as it is.

**Cause.** The advice was wrong: POSIX has only octal escapes.

**Fix.** The manual and the help name bash. Printing octal would break programs that decode the output of 0.2.0 themselves. There is no test, since only the advice changed.
