"""What people are told, and who is: notices of actions, pages for silent series, and their routes."""
