# A repeated change of long settings was answered with later ones

**Found by** a tester of the tickets, a model, by reading the code.

**How it showed.** With settings of over 8 KiB, such as 50 long `ignore_tags`, a change was repeated with its ticket after another change. It got a 200 with the later settings. Nothing was carried out twice.

**Cause.** The receipt kept nothing of so long an answer, and the router put the present settings in its place.

**Fix.** The receipt keeps a SHA-256 of it. The repeat gets the present settings only if they match. Otherwise it gets the 409 of any other long answer, which says that it was carried out.

**Test.** `TestARepeatedOrderWhoseAnswerWasTooLongToKeepGetsNoOtherAnswer` fails without it.

**Cost.** That 409. Keeping the whole answer would put 256 copies of long settings in every node's view.
