# The store's link was booked to nobody

Ids: grants/10. State: fixed.

A model found it, by the kernel's counts. A job in pod 1 uploaded at 68 Mb/s over the link of the store's pod, which was capped at 8.

Grants were booked on the pods that held workers. Every job is now booked on the store's link too, if that has a cap. Several pods that upload at once split one grant, as downloads did already.

The cost: a job has one ceiling, so a cap on the store's link also bounds its gradients between other pods.

Tests: `test_jobs_in_other_pods_share_the_cap_on_the_stores_link`, `test_the_uploads_of_all_pods_together_fit_one_grant`.
