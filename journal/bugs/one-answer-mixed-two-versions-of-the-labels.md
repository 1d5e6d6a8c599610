# One answer mixed two versions of the labels or exchanges

**Found by** the tester of answers, and two who followed leads, a model.

**How it showed.** Beside imports, a sum of 100 over two feeders read 0 or 200, in PromQL and `/federate`. Energy lost a silent meter, or billed two like meters by different exchanges. So did a SQL scan of over 20,000 meters.

**Cause.** Each plan asked for the current files, and one answer runs many plans.

**Fix.** The first plan's files go into the request's context, and the others use them. What is listed from the first group afterwards is checked against them. An answer in columns states its `basis`, and a SQL scan asks for the same again, and fails if it does not get that.

**Test.** `TestEnergyUsesOneVersionOfTheExchanges`, `TestThePlansOfOneAnswerUseOneVersionOfTheLabels`, `TestAnExpressionAndAScrapeUseOneVersionOfTheLabels`, `TestAScanUsesOneVersionOfTheExchanges` and `TestAReaderGoesOnWithItsVersionOfTheLabelsUnlessTheyLimitIt`.

**Cost.** Fewer calls to the first group. A SQL scan of several requests fails with 40001 if both an import and a change of the first group's leader come between them. With a token that is limited by labels, the import is enough.
