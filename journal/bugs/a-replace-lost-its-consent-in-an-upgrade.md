# A replace lost its consent in an upgrade

**Found by** the tester of the operator's tools, a model.

**How it showed.** A replace began during a rolling upgrade, with consent to restore erased readings. Once the format had risen, those were refused. Through a router of `c330190e`, the command got a 400 for the key `restores`.

**Cause.** Control records no consent below format 4, and routers judged by the present format.

**Fix.** The record says whether the replace needed consent when it began. The Go client leaves the key out for a router that does not know it, since that cluster needs no consent.

**Test.** `TestAReplaceNeedsConsentOnlyIfItDidWhenItBegan` and `TestARestoringReplaceBeginsThroughARouterThatAsksForNoConsent`.
