# The peak, with one more filtered stream for each agent.
extends: shift-change
consumers:
  desktops: {filter: each_agent}
