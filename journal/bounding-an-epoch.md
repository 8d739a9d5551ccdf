# Bounding what an epoch costs
