# 238. The documents promise less than the brief, and contradict one another

Found by a model-run reading of the manual: 36 weaker promises and 18 contradictions. **Open.** Each fix rewrote its own pages, and the two lists have not been gone through. It has no test.
