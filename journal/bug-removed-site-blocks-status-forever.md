# A removed site kept `status` unhealthy

A second model tester found [the endless announcement](bug-announcement-to-removed-group-never-ends.md), and showed that it also made `node drain` refuse. The fix and the test are the same.
