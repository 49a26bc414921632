# An indeterminate write looked saved to the Java client

**Found by** a model tester, by reading `vault-java-driver`: its `write` returns normally after 424.

**Cause.** The gateway answered 424 because Vault's Go clients resend after 5xx. An earlier session knew that they exempt 501, and believed that the Java client resends after every status that it reports. Its default is 0 retries.

**Fix.** The status is 501. The class header is unchanged.

|Client, source read|424|501|Other 5xx, 412|
|-|-|-|-|
|Go API 1.23.0 with go-retryablehttp 0.7.8, so also the CLI|Error|Error; upstream has a test "don't retry on 501"|Resent|
|Terraform provider 2cce45d8, `RetryWrite`|Error|Error; it adds retries only for 400|Resent|
|hvac, `exceptions.py`|`UnexpectedError`|`VaultNotInitialized`; it has no retries|Error|
|`vault-java-driver` 324a302|**Returns**|`VaultException`|`VaultException`|

The Java driver was also compiled and run against a mock: after 424 it returned, and after 501 it threw, each with one request.

Rejected: a 3xx status is a success for the Go API, and closing the connection makes it resend.

**Test.** `gateway.TestVaultClientsReportAnIndeterminateWriteAndDoNotResendIt`. `promisecheck` expects 501, and `bench` already decides by the class header. `_scripts/adapted/status-501.patch` adapts the six shared scripts that test for 424.

**Cost.** Programs that test for 424 must change. hvac's exception has a misleading name. A Java client with retries, or a proxy that resends after every 5xx, can now apply a write without `cas` twice. The Java client still returns normally after 400 and 403, as it does with Vault; no status can keep Vault's conflict and change that.
