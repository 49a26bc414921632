# `status` and its page gave wrong advice or outdated facts

**Found by** a model tester, in a browser, and one by reading.

|Symptom|Cause|Fix|Test|
|-|-|-|-|
|In a site's partition, the next step blamed a gateway's load. After a wiped site, it pointed to the audit|The most severe problem came first, although it was an effect|While a group cannot serve, its possible effects come second. A gateway that misses a group gets the advice to check its routes|Four scenarios of `status.TestSummaryNamesTheStateAndTheNextCommand`|
|For 30 s after a fault, it said that requests fail|The counts cover 30 s|The text is in the past tense, and names the period|The scenario "failed writes"|
|Gateways that answered 503 counted as ready|Readiness ignores results|The page also counts those with failed requests|`monitor.TestPageNamesReadyGatewaysThatFailRequests`|
|A dead collector removed the last proved time|Each poll started empty|The monitor keeps it while no collector answers|`monitor.TestDeadCollectorsKeepTheLastProvedTime`|
|One late item replaced the last repair|Any rebuilt item was a repair|Only a backlog that a poll has seen replaces one|`monitor.TestLateItemDoesNotReplaceTheLastRepair`|
|A fork of the map was missed beside another problem|A group had one problem, and an unhealthy cluster skipped the map service|A group reports both, and a service with a leader is always asked|`status.TestForkedMapIsReportedBesideAnotherProblem`, `TestMapThatTheServiceHasNotOrderedIsUnhealthy`|
|"1 items", and a cut column on a small phone|The template and the style|Plurals; a narrow page omits the epoch|`monitor.TestPageShowsEachStateInABrowser` at 320 pixels|

The false gap of an audit without a state is [a lead of the audit](later-restart-shortens-an-overdue-gap.md).
