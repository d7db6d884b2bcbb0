# A TLS section that was written as a YAML list was ignored

**Found by** an independent model tester (operator's tools).

**How it showed.** With a `-` before each setting of `client-transport-security`, the member started with a warning, and a client without a certificate wrote a key.

**Cause.** `applyValues` descended only into mappings. A list or a string made the section an unknown key, and only its name was checked.

**Fix.** A TLS section that is neither a mapping nor empty prevents the start. So does a list under any unknown key, such as a misspelled section, if one of its mappings appears to restrict access.

**Cost.** Such a file must be corrected before the member starts.

**Test.** The cases `section as list`, `section as string` and `misspelled list` of `TestAccessRestrictionTakesEffectOrPreventsStart`.
