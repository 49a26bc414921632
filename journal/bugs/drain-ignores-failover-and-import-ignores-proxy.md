# `node drain` ignored a failover, and an import ignored `HTTPS_PROXY`

**Found by** a model, by reading the code.

|Symptom|Cause|Fix|Test|
|-|-|-|-|
|`node drain` refused every node while writes worked in a failover|It counted quorums without the suspension|With suspended sites it also accepts what the model of `status` finds readable and writable without the nodes|`maintenance.TestDrainFollowsAFailover`|
|`import --from-vault` ignored `HTTPS_PROXY`|Its transport had no proxy function|It tunnels HTTPS. Plaintext uses no proxy, which would see the token|`migrate.TestVaultSourceTunnelsThroughTheHTTPSProxy`|
