"""Whether something other than a deploy explains a service's errors."""
