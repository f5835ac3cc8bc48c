"""`galewatch doctor`: whether the cluster can see, act and page. It changes nothing."""
