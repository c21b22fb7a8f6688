teams:
  - {name: payments, selector: '{ resource.service.name = "pay" }'}
  - {name: shop, selector: '{ resource.namespace = "shop" }'}
