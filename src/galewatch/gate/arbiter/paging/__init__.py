"""What people are told, and who is: pages for bad deploys, notices of actions, and their routes."""
