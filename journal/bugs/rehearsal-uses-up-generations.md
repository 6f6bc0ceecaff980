# rehearsal-uses-up-generations

**Who found it.** The manual was tried as a new user would.

**How it showed.** After one rehearsal with `--generation 31 --force`, every real restore said that the last generation had been used.

**Cause.** A forced generation was recorded like any other.

**Fix.** It is not recorded, and the restore says so. `--force` is also the consent to `--no-tls`, which a real restore may need. So beside that flag, a generation that is new is still recorded.

**Test.** `a_generation_is_used_twice_only_by_force`.

**Cost.** A real restore must not be given `--force` without need.
