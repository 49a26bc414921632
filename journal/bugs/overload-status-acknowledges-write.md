# Some clients took an overloaded gateway's refusal for success

**Found by** a model tester: Vault's Go client 1.0.4 returned no error for a write that got 429.

**Fix.** Every refusal is 503, and the class header tells overload from other causes. The script now passes.

**Checked in the clients' source.** `vault-java-driver` (jopenlibs, 606a70a) returns from `write` for every 4xx except 412, and throws and may resend for the rest. hvac and node-vault raise an error for 424.

**424 stayed,** because that Java client seemed to resend after each status that it reports. It does not by default, so [the status is now 501](k9-indeterminate-write-looks-saved.md).

**Test.** `gateway.TestInFlightLimitRefusesAtOnce`, and the table of error classes.
